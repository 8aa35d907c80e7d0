#include "state/action_key.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "program/value_text.h"

namespace firmdb::state {

std::string ActionKey::format_value() const {
  std::string text(value);
  if (kind == ActionKeyKind::kUnnamed) {
    return number == 0 ? "a child from before the upgrade"
                       : fmt::format("child {} from before the upgrade", number - 1);
  }
  if (kind == ActionKeyKind::kArguments) {
    text = program::format_row(decode_bytes<Row>(value).value_or(Row()));
  } else if (kind == ActionKeyKind::kArgumentHash) {
    text = fmt::format("(arguments with the hash {})", absl::BytesToHexString(text));
  }
  return number == 0 ? text : fmt::format("{} #{}", text, number + 1);
}

}  // namespace firmdb::state
