#include "txn/procedure_summary.h"

#include <boost/hana/functional/overload.hpp>
#include <numeric>

namespace firmdb::txn {
namespace {

using program::Expression;
using program::Operation;
using program::Query;
using program::QueryKind;

constexpr std::size_t kMaxFrameCount = 128;

bool is_integer(Type type) { return type >= Type::kSmallint && type <= Type::kBigint; }

Criticality find_max_criticality(const Expression* expression) {
  if (expression == nullptr) {
    return 0;
  }
  return expression->operation == Operation::kConstant
             ? static_cast<Criticality>(
                   std::clamp<std::int64_t>(expression->constant.integer, 0, kMaxCriticality))
             : kMaxCriticality;
}

}  // namespace

ProcedureSummary::ProcedureSummary(const program::Catalog& catalog, std::string_view procedure) {
  const program::Program* program = catalog.find_procedure(procedure);
  if (program == nullptr) {
    return;
  }
  Frame& first = frames_.emplace_back(Frame{.code = program->code.get(), .site = 1});
  for (std::size_t index = 0; index < std::min(first.code->parameters.size(), kMaskedArgumentCount);
       ++index) {
    first.parameters.push_back(ArgumentMask{2} << index);
  }
  for (std::size_t index = 0; index < frames_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    const Frame frame = frames_[index];
    add_statements(frame.code->body, frame);
  }
}

bool ProcedureSummary::writes_other_rows(ArgumentMask arguments,
                                         ArgumentMask sibling_arguments) const {
  const auto has_all = [](const std::vector<ArgumentMask>& keys, ArgumentMask mask) {
    return std::ranges::all_of(keys, [&](ArgumentMask key) { return (key & mask) != 0; });
  };
  const ArgumentMask keys = std::reduce(
      updated_keys_.begin(), updated_keys_.end(),
      std::reduce(inserted_keys_.begin(), inserted_keys_.end(), 0U, std::bit_or()), std::bit_or());
  return !is_incomplete_ && keys != 0 && (sibling_arguments & ~(keys | amount_arguments_)) == 0 &&
         has_all(inserted_keys_, arguments & sibling_arguments) &&
         has_all(updated_keys_, arguments);
}

ArgumentMask ProcedureSummary::Frame::collect_arguments(const Expression* expression) const {
  ArgumentMask arguments = find_argument(expression);
  if (expression != nullptr && arguments == 0) {
    for (const Expression* operand : expression->operands) {
      arguments |= collect_arguments(operand);
    }
  }
  return arguments;
}

ArgumentMask ProcedureSummary::Frame::find_argument(const Expression* expression) const {
  while (expression != nullptr && expression->operation == Operation::kCast) {
    expression = expression->operands.front();
  }
  if (expression == nullptr) {
    return 0;
  }
  if (expression->operation == Operation::kCurrentSite) {
    return site;
  }
  const std::size_t index = expression->index - program::kFirstParameterSlot;
  return expression->operation == Operation::kVariable && index < parameters.size()
             ? parameters[index]
             : 0;
}

void ProcedureSummary::add_statements(const program::StatementList& statements,
                                      const Frame& frame) {
  const auto visitor = boost::hana::overload(
      [&](const program::Conditional& conditional) {
        for (const program::Branch& branch : conditional.branches) {
          add_statements(branch.body, frame);
        }
        add_statements(conditional.otherwise, frame);
      },
      [&](const program::Block& block) { add_statements(block.body, frame); },
      [&](const program::WhileLoop& loop) { add_statements(loop.block.body, frame); },
      [&](const program::RangeLoop& loop) { add_statements(loop.block.body, frame); },
      [&](const program::QueryLoop& loop) {
        add_query(*loop.query, frame);
        add_statements(loop.block.body, frame);
      },
      [&](const program::RunQuery& run) { add_query(*run.query, frame); },
      [&](const program::Call& call) { add_call(call, frame, frame.site); },
      [&](const program::TriggerCall& call) { add_trigger(call, frame); }, [](const auto&) {});
  for (const program::Statement& statement : statements) {
    std::visit(visitor, statement.node);
  }
}

void ProcedureSummary::add_trigger(const program::TriggerCall& call, const Frame& frame) {
  const ArgumentMask site = call.site != nullptr ? frame.find_argument(call.site) : frame.site;
  max_criticality_ = std::max(max_criticality_, find_max_criticality(call.criticality));
  add_call(call.action, frame, site);
  if (call.contingency) {
    add_call(*call.contingency, frame, site);
  }
}

void ProcedureSummary::add_call(const program::Call& call, const Frame& caller, ArgumentMask site) {
  if (call.procedure == nullptr) {
    is_incomplete_ = true;
    return;
  }
  Frame frame{.code = call.procedure->code.get(), .site = site};
  for (const Expression* argument : call.arguments) {
    frame.parameters.push_back(caller.find_argument(argument));
  }
  if (std::ranges::count(frames_, frame) > 0) {
    return;
  }
  is_incomplete_ = is_incomplete_ || frames_.size() == kMaxFrameCount;
  if (!is_incomplete_) {
    frames_.push_back(std::move(frame));
  }
}

void ProcedureSummary::add_query(const Query& query, const Frame& frame) {
  add_keys(query, frame);
  for (const program::ColumnUpdate& update : query.updates) {
    if ((update.value->columns & program::get_column_bit(update.column)) != 0) {
      amount_arguments_ |= frame.collect_arguments(update.value);
    }
  }
}

void ProcedureSummary::add_keys(const Query& query, const Frame& frame) {
  const auto add_key = [&](ArgumentMask key) {
    if (key != 0) {
      (query.kind == QueryKind::kInsert ? inserted_keys_ : updated_keys_).push_back(key);
    }
  };
  if (query.kind == QueryKind::kInsert) {
    const program::Table& table = *query.scan.table;
    for (const program::ExpressionList& row : query.rows) {
      ArgumentMask key = 0;
      for (const program::ColumnIndex column : table.primary_key) {
        // A text or a time in an inserted key is often an id that differs in each run.
        key |= is_integer(table.columns[column].type) ? frame.find_argument(row[column]) : 0;
      }
      add_key(key);
    }
  } else if (query.kind != QueryKind::kSelect) {
    for (const program::KeyPattern& pattern : query.scan.patterns) {
      ArgumentMask key = frame.find_argument(pattern.site);
      for (const Expression* value : pattern.prefix) {
        key |= frame.find_argument(value);
      }
      add_key(key);
    }
  }
}

}  // namespace firmdb::txn
