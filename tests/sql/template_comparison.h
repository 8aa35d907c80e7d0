// Compares a write template with the interpreter.
#pragma once

#include <gtest/gtest.h>

#include "base/codec.h"
#include "program/write_template.h"

namespace firmdb::sql {

class CountingSource : public program::ReadSource {
 public:
  std::optional<program::StoredRows> read_rows(const program::ReadRequest&) override {
    ++read_count;
    return std::nullopt;
  }

  int read_count = 0;
};

struct TemplateComparison {
  bool is_template_used = false;
  /// The interpreter completed with nothing but writes, guards and a result.
  bool is_write_only = false;
  std::size_t guard_count = 0;
  std::size_t step_count = 0;
};

/// Fails the test if the template applies and differs from the interpreter.
inline TemplateComparison compare_template(const program::Program& procedure, const Row& arguments,
                                           const program::ExecutionContext& context,
                                           bool is_unconditional = true) {
  CountingSource source;
  program::Effects effects;
  const auto outcome = execute_program(procedure, arguments, context, source, effects);
  program::WriteSet actual;
  const TemplateComparison comparison{
      run_write_template(procedure, arguments, context, is_unconditional, actual),
      outcome.status == program::ExecutionStatus::kCompleted && source.read_count == 0 &&
          effects.triggers.empty() && effects.deferred.empty() && !effects.inline_criticality &&
          !effects.inline_deadline,
      effects.guards.size(), outcome.step_count};
  if (!comparison.is_template_used) {
    return comparison;
  }
  EXPECT_TRUE(comparison.is_write_only) << outcome.error.message;
  program::WriteSet expected;
  split_effects(effects, context.get_shard_map(), is_unconditional, expected);
  EXPECT_EQ(encode_bytes(actual.parts), encode_bytes(expected.parts));
  EXPECT_EQ(encode_bytes(actual.result), encode_bytes(outcome.result));
  EXPECT_EQ(encode_bytes(actual.returned), encode_bytes(expected.returned));
  EXPECT_EQ(actual.bytes.get_view(), expected.bytes.get_view());
  for (std::uint32_t index = 0; index < effects.guards.size(); ++index) {
    const Error error = get_template_guard_error(procedure, index);
    EXPECT_EQ(error.reason, effects.guards[index].reason);
    EXPECT_EQ(error.message, effects.guards[index].message);
  }
  return comparison;
}

}  // namespace firmdb::sql
