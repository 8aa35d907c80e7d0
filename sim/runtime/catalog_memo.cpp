#include "sim/runtime/catalog_memo.h"

#include <unordered_map>

#include "base/codec.h"

namespace firmdb::sim {
namespace {

using CompiledCatalog = sql::Compiled<program::Catalog>;

constexpr std::size_t kMaxMemoizedCatalogs = 256;

/// Each type of `Compile` has its own table.
template <typename Compile>
CompiledCatalog find_or_compile(const Bytes& key, const Compile& compile) {
  static std::unordered_map<Bytes, CompiledCatalog> results;
  if (const auto entry = results.find(key); entry != results.end()) {
    return entry->second;
  }
  if (results.size() == kMaxMemoizedCatalogs) {
    results.clear();
  }
  return results[key] = compile();
}

CompiledCatalog compile_catalog(const program::CatalogSource& source) {
  return find_or_compile(encode_bytes(source), [&] { return sql::compile_catalog(source); });
}

CompiledCatalog apply_definitions(const program::Catalog& catalog, std::string_view script) {
  return find_or_compile(encode_bytes(catalog.source).append(script),
                         [&] { return sql::apply_definitions(catalog, script); });
}

}  // namespace

shard::CatalogCompiler get_memoizing_compiler() { return {compile_catalog, apply_definitions}; }

}  // namespace firmdb::sim
