#include "program/explanation_rows.h"

#include <fmt/ranges.h>

namespace firmdb::program {
namespace {

using Step = StatementTrace::Step;

std::string format_count(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_sites(const absl::btree_set<SiteId>& sites) {
  constexpr std::size_t kMaxListedSites = 8;
  return sites.size() > kMaxListedSites
             ? format_count(sites.size(), "site")
             : fmt::format("site{} {}", sites.size() == 1 ? "" : "s", fmt::join(sites, ", "));
}

std::string find_update_cause(const Query& query) {
  for (const ColumnUpdate& update : query.updates) {
    if (update.intent_operand == nullptr) {
      return fmt::format("the new value of {} needs the row",
                         query.scan.table->columns[update.column].name);
    }
  }
  if (query.scan.filter != nullptr && !query.not_found_error) {
    return "WHERE has a condition besides the key, whose failure does not raise";
  }
  return "an operand, a constraint, a rule or RETURNING needs the row";
}

/// Returns why `step` reads.
std::string find_read_cause(const Program& program, const ExecutionContext& context,
                            const Step& step) {
  if (!program.can_write) {
    return "the transaction writes no row, so it reads a snapshot";
  }
  if (!context.use_intents) {
    return context.is_final ? "intents are turned off" : "a transaction block has no intents";
  }
  if (step.is_rule) {
    return "its condition, or an argument of its firing, needs the row";
  }
  if (step.query == nullptr || step.query->scan.table == nullptr) {
    return "it needs the exact value of a row";
  }
  const Query& query = *step.query;
  const Table& table = *query.scan.table;
  if (table.kind != TableKind::kDurable) {
    return "only a durable table has intents and guards";
  }
  if (query.kind == QueryKind::kInsert || query.kind == QueryKind::kDelete) {
    return "it depends on whether the row exists";
  }
  if (std::ranges::any_of(query.scan.patterns, [&](const KeyPattern& pattern) {
        return pattern.site == nullptr || pattern.prefix.size() < table.key_columns.size();
      })) {
    return "WHERE does not give the whole primary key";
  }
  return query.kind == QueryKind::kUpdate
             ? find_update_cause(query)
             : "it is no plain SELECT by key, or a value is used outside linear conditions";
}

std::optional<Row> describe_step(const Program& program, const ExecutionContext& context,
                                 const Step& step) {
  const bool has_table = step.query != nullptr && step.query->scan.table != nullptr;
  std::string kind = "guard";
  std::vector<std::string> details;
  if (step.read_count > 0) {
    kind = "read";
    details.push_back(fmt::format("at {}: {}", format_sites(step.read_sites),
                                  find_read_cause(program, context, step)));
  } else if (has_table && step.query->kind != QueryKind::kSelect) {
    kind = "intent";
  } else if (has_table) {
    details.emplace_back("the row is not read here");
  } else if (step.guard_count + step.speculative_guard_count == 0) {
    if (!step.is_rule) {
      return std::nullopt;
    }
    details.emplace_back("decided without the row");
  }
  if (step.guard_count > 0) {
    details.push_back(format_count(step.guard_count, "guard"));
  }
  if (step.speculative_guard_count > 0) {
    details.push_back(format_count(step.speculative_guard_count, "speculative guard"));
  }
  if (step.run_count > 1) {
    details.push_back(fmt::format("runs {} times", step.run_count));
  }
  return Row{step.text, kind, static_cast<std::int64_t>(step.round_count),
             fmt::format("{}", fmt::join(details, "; "))};
}

/// `round_count` rounds of reads belong to no step.
Row describe_end(const ExecutionContext& context, const ExplainedRun& run,
                 std::size_t round_count) {
  if (run.result.status == ExecutionStatus::kFailed) {
    return {"ERROR", "abort", static_cast<std::int64_t>(round_count), run.result.error.message};
  }
  absl::btree_set<SiteId> sites;
  for (const Write& write : run.effects.writes) {
    sites.insert(write.site);
  }
  for (const GuardedError& guarded : run.effects.guards) {
    for (const GuardTerm& term : guarded.guard.terms) {
      sites.insert(term.site);
    }
  }
  std::vector<std::string> details;
  const auto add_round = [&](bool is_needed, std::string detail) {
    if (is_needed) {
      ++round_count;
      details.push_back(std::move(detail));
    }
  };
  const bool is_remote = sites.size() > sites.count(run.home);
  if (!is_remote) {
    details.emplace_back(sites.empty() ? "no votes" : "vote at home");
  }
  add_round(is_remote, "votes at " + format_sites(sites));
  const bool uses_readings = !run.effects.readings.empty();
  add_round(!sites.empty() && run.round_count > 0,
            uses_readings ? "validation of the reads, or for fast sensors timestamp locks"
                          : "validation of the reads");
  if (is_remote && run.round_count == 0 && uses_readings) {
    details.emplace_back("for fast sensors, timestamp locks add a round trip");
  }
  add_round(is_remote && context.site_count > 2, "witness");
  add_round(is_remote && run.effects.returned.cell_count > 0, "returned values");
  if (!run.effects.triggers.empty()) {
    details.push_back(format_count(run.effects.triggers.size(), "triggered transaction"));
  }
  if (run.uses_template) {
    details.emplace_back("write template");
  }
  return {"COMMIT", "commit", static_cast<std::int64_t>(round_count),
          fmt::format("{}", fmt::join(details, "; "))};
}

}  // namespace

std::vector<Row> list_explanation_rows(const Program& program, const ExecutionContext& context,
                                       const ExplainedRun& run) {
  std::vector<Row> rows;
  std::size_t round_count = run.round_count;
  for (const Step& step : run.trace.get_steps()) {
    if (std::optional<Row> row = describe_step(program, context, step)) {
      rows.push_back(std::move(*row));
      round_count -= step.round_count;
    }
  }
  rows.push_back(describe_end(context, run, round_count));
  return rows;
}

}  // namespace firmdb::program
