#include "program/catalog.h"

#include "program/rule_index.h"

namespace firmdb::program {
namespace {

template <typename Map, typename Name>
typename Map::mapped_type find_object(const Map& objects, Name name) {
  const auto entry = objects.find(name);
  return entry == objects.end() ? nullptr : entry->second;
}

}  // namespace

Duration get_sample_retention(const Table& table) {
  const Duration length =
      table.rule_index != nullptr ? table.rule_index->get_max_window_length() : Duration();
  // A sample can be valid_for old, and its window needs the last one up to valid_for before its
  // start.
  return std::max(table.history, length > Duration() ? length + (2 * table.valid_for) : length);
}

const Table* Catalog::find_table(std::string_view name) const {
  return find_object(tables_by_name, name);
}

const Table* Catalog::find_table(TableId id) const { return find_object(tables_by_id, id); }

const Table* Catalog::find_history_table(std::string_view name) const {
  const Table* const table = name.ends_with(kHistorySuffix)
                                 ? find_table(name.substr(0, name.size() - kHistorySuffix.size()))
                                 : nullptr;
  return table != nullptr && table->has_history() ? table : nullptr;
}

const Program* Catalog::find_procedure(std::string_view name) const {
  return find_object(procedures_by_name, name);
}

const Role* Catalog::find_role(std::string_view name) const {
  return find_object(roles_by_name, name);
}

}  // namespace firmdb::program
