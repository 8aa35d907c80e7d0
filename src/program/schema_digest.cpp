#include "program/schema_digest.h"

#include <xxhash.h>

namespace firmdb::program {

std::uint64_t compute_schema_digest(const CatalogSource& source) {
  std::uint64_t digest = 0;
  for (const Definition& definition : source.definitions) {
    if (definition.kind == DefinitionKind::kTable ||
        definition.kind == DefinitionKind::kProcedure) {
      digest += XXH3_64bits_withSeed(definition.sql.data(), definition.sql.size(), definition.id);
    }
  }
  return digest | 1U;
}

}  // namespace firmdb::program
