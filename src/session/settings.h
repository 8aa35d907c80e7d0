// The parameters of SET, RESET and SHOW. Names are lower-case. Methods throw SqlError.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "firmdb/client_types.h"

namespace firmdb::session {

inline constexpr Duration kDefaultStatementDeadline = std::chrono::seconds(5);
/// Long enough to type the statements of a block.
inline constexpr Duration kDefaultBlockDeadline = std::chrono::seconds(30);

class Settings {
 public:
  void set_value(const std::string& name, const std::string& value);
  /// The name "all" resets every parameter.
  void reset_value(const std::string& name);
  [[nodiscard]] std::string get_value(const std::string& name) const;

  [[nodiscard]] std::optional<Duration> get_deadline() const { return deadline_; }
  /// `default_deadline` applies unless `deadline` was set.
  [[nodiscard]] TransactionOptions make_options(Duration default_deadline) const {
    return {.timeout = deadline_.value_or(default_deadline), .criticality = criticality_};
  }

 private:
  std::optional<Duration> deadline_;
  Criticality criticality_ = 0;
  std::map<std::string, std::string> compatibility_values_;
};

}  // namespace firmdb::session
