#include "sim/runtime/catalog_memo.h"

#include <map>

#include "base/codec.h"

namespace firmdb::sim {
namespace {

using CatalogPointer = std::shared_ptr<const program::Catalog>;

constexpr std::size_t kMaxMemoizedCatalogs = 256;

/// Each type of `Compile` has its own table. An entry keeps `catalog` alive, so that its address
/// identifies it.
template <typename Compile>
auto find_or_compile(const CatalogPointer& catalog, Bytes input, const Compile& compile) {
  static std::map<std::pair<CatalogPointer, Bytes>, decltype(compile())> results;
  const std::pair key(catalog, std::move(input));
  if (const auto entry = results.find(key); entry != results.end()) {
    return entry->second;
  }
  if (results.size() == kMaxMemoizedCatalogs) {
    results.clear();
  }
  return results[key] = compile();
}

sql::Compiled<program::Catalog> load_changes(const CatalogPointer& previous, ByteView changes,
                                             bool is_complete) {
  return find_or_compile(previous, encode_bytes(is_complete).append(changes),
                         [&] { return sql::load_changes(previous, changes, is_complete); });
}

sql::Compiled<sql::EncodedChange> compile_change(const CatalogPointer& catalog,
                                                 std::string_view script,
                                                 std::size_t stored_bytes) {
  return find_or_compile(catalog, encode_bytes(stored_bytes).append(script),
                         [&] { return sql::compile_change(catalog, script, stored_bytes); });
}

}  // namespace

shard::CatalogCompiler get_memoizing_compiler() { return {load_changes, compile_change}; }

}  // namespace firmdb::sim
