#include "recovery/row_source.h"

#include <fmt/format.h>

namespace firmdb::recovery {

std::vector<std::string> RowSource::match_catalog(const DefinitionMap& source,
                                                  const DefinitionMap& cluster,
                                                  std::span<const program::TableId> current_ids) {
  match_ = CatalogMatch(source, cluster);
  std::vector<std::string> warnings;
  for (const program::TableId id : current_ids) {
    if (const auto table = source.find(id);
        table != source.end() && match_.find_table(id) == nullptr) {
      warnings.push_back(fmt::format(
          "table {} was dropped after the source, or the cluster never had it, so its rows are "
          "not loaded",
          table->second.name));
    }
  }
  return warnings;
}

}  // namespace firmdb::recovery
