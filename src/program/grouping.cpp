#include "program/grouping.h"

#include "program/row_keys.h"
#include "program/row_order.h"

namespace firmdb::program {

Grouping::Grouping(const Query& query, Arena& arena)
    : query_(query), arena_(arena), inputs_(list_key_values(query.group_keys)) {
  for (const Aggregate& aggregate : query.aggregates) {
    inputs_.push_back(aggregate.argument);
    if (aggregate.distinct_value != nullptr) {
      inputs_.push_back(aggregate.distinct_value);
    }
  }
  if (query.group_keys.empty()) {
    add_group();
  }
}

void Grouping::add_group() {
  auto* const cells = arena_.allocate_array<Datum>(query_.cell_count + query_.aggregates.size());
  std::ranges::transform(query_.aggregates, cells + query_.cell_count, &Aggregate::initial_value);
  groups_.push_back({cells});
}

std::uint32_t Grouping::find_or_add_group(std::span<const Datum> keys, const Datum* member,
                                          bool copies_texts) {
  if (keys.empty()) {
    return 0;
  }
  key_buffer_.clear();
  append_hash_key(key_buffer_, keys);
  if (const auto entry = group_indexes_.find(key_buffer_); entry != group_indexes_.end()) {
    return entry->second;
  }
  group_indexes_.emplace(arena_.copy_text(key_buffer_), groups_.size());
  add_group();
  std::copy_n(member, query_.cell_count, groups_.back().cells);
  if (copies_texts) {
    copy_texts(arena_, {groups_.back().cells, query_.cell_count});
  }
  return groups_.size() - 1;
}

bool Grouping::add_distinct_value(std::uint32_t group_index, std::size_t aggregate_index,
                                  Datum value) {
  const std::array key{make_integer((group_index * query_.aggregates.size()) + aggregate_index),
                       value};
  key_buffer_.clear();
  append_hash_key(key_buffer_, key);
  return !distinct_values_.contains(key_buffer_) &&
         distinct_values_.insert(arena_.copy_text(key_buffer_)).second;
}

bool Grouping::add_rows(Execution& execution, std::span<const RowView> rows) {
  const Datum* input = evaluate_for_rows(execution, inputs_, rows);
  if (input == nullptr) {
    return false;
  }
  const bool copies_texts = &arena_ != &execution.arena;
  const auto is_within_limits = [&] {
    execution.check_memory(arena_.get_allocated_bytes());
    return !execution.error;
  };
  // The results whose text belongs to this batch.
  absl::flat_hash_set<Datum*> borrowed_results;
  for (const RowView& row : rows) {
    const std::uint32_t group_index =
        find_or_add_group({input, query_.group_keys.size()}, row.cells, copies_texts);
    if (!is_within_limits()) {
      return false;
    }
    input += query_.group_keys.size();
    for (std::size_t index = 0; index < query_.aggregates.size(); ++index) {
      const Aggregate& aggregate = query_.aggregates[index];
      const Datum value = *input++;
      if (aggregate.distinct_value != nullptr &&
          !add_distinct_value(group_index, index, *input++)) {
        continue;
      }
      Datum& result = groups_[group_index].cells[query_.cell_count + index];
      const Datum previous =
          std::exchange(result, accumulate_value(execution, aggregate, result, value));
      if (copies_texts && result.text_bytes > 0 &&
          (previous.text_bytes == 0 || previous.text != result.text)) {
        borrowed_results.insert(&result);
      }
    }
  }
  for (Datum* result : borrowed_results) {
    copy_texts(arena_, {result, 1});
    if (!is_within_limits()) {
      return false;
    }
  }
  return execution.charge_steps(0);
}

bool Grouping::list_groups(Execution& execution, RowList& groups) const {
  groups = groups_;
  return sort_rows(execution, query_.group_keys, groups);
}

std::size_t Grouping::get_allocated_bytes() const {
  return arena_.get_allocated_bytes() + (groups_.capacity() * sizeof(RowView)) +
         (group_indexes_.capacity() * sizeof(decltype(group_indexes_)::value_type)) +
         (distinct_values_.capacity() * sizeof(ByteView));
}

}  // namespace firmdb::program
