// Bounds on SQL text. Exceeding one fails with Reason::kLimitExceeded.
#pragma once

#include <cstddef>

namespace firmdb::sql {

inline constexpr std::size_t kMaxScriptBytes = std::size_t{32} << 20U;
inline constexpr std::size_t kMaxScriptStatements = std::size_t{1} << 20U;
inline constexpr std::size_t kMaxStatementBytes = std::size_t{1} << 20U;
/// Also within a procedure. A parse tree takes up to 600 bytes for each token.
inline constexpr std::size_t kMaxStatementTokens = std::size_t{1} << 18U;
/// Counted in tokens along a chain of nested operators and parentheses.
inline constexpr std::size_t kMaxNestingDepth = 1000;
inline constexpr std::size_t kMaxBlockDepth = 32;
inline constexpr std::size_t kMaxSubqueryDepth = 8;
inline constexpr std::size_t kMaxJoinedTables = 16;
inline constexpr std::size_t kMaxExpressionNodes = 200'000;
/// For one statement, procedure, table or rule.
inline constexpr std::size_t kMaxCompiledBytes = std::size_t{128} << 20U;
/// For all new definitions of one script.
inline constexpr std::size_t kMaxScriptCompiledBytes = std::size_t{256} << 20U;
inline constexpr std::size_t kMaxColumns = 256;
/// Every update of the table carries them: program::Table::row_padding.
inline constexpr std::size_t kMaxRowPaddingBytes = 1024;
inline constexpr std::size_t kMaxKeyColumns = 8;
inline constexpr std::size_t kMaxInsertValues = 500'000;
inline constexpr std::size_t kMaxParameters = 65'535;
inline constexpr std::size_t kMaxVariables = 4096;
/// Rules of one table and event whose conditions fix the same key values, or none. Each is examined
/// for every row that has those values.
inline constexpr std::size_t kMaxRulesPerKey = 1000;

}  // namespace firmdb::sql
