#include "session/catalog_cache.h"

#include <fmt/format.h>

#include "client/definitions.h"
#include "firmdb/blocking.h"
#include "session/sql_error.h"
#include "sql/compiler.h"

namespace firmdb::session {

CatalogPointer CatalogCache::get_catalog() {
  {
    const std::lock_guard lock(mutex_);
    if (catalog_ && catalog_->source.version >= client_.get_catalog_version()) {
      return catalog_;
    }
  }
  return fetch_catalog();
}

CatalogPointer CatalogCache::fetch_catalog() {
  CatalogSnapshot snapshot = get_or_throw(BlockingClient(client_).fetch_catalog());
  const std::lock_guard lock(mutex_);
  if (!catalog_ || catalog_->source.version < snapshot.version) {
    catalog_ = get_or_throw(sql::compile_catalog(client::to_catalog_source(std::move(snapshot))));
  }
  return catalog_;
}

std::shared_ptr<const program::Table> CatalogCache::get_table(std::string_view name) {
  CatalogPointer catalog = get_catalog();
  if (catalog->find_table(name) == nullptr) {
    catalog = fetch_catalog();
  }
  const program::Table* table = catalog->find_table(name);
  if (table == nullptr) {
    throw SqlError(sqlstate::kUndefinedTable, fmt::format("table \"{}\" does not exist", name));
  }
  return {catalog, table};
}

}  // namespace firmdb::session
