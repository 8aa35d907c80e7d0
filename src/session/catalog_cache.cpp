#include "session/catalog_cache.h"

#include <fmt/format.h>

#include "client/definitions.h"
#include "firmdb/blocking.h"
#include "session/sql_error.h"
#include "sql/compiler.h"

namespace firmdb::session {

CatalogPointer CatalogCache::get_catalog(Timeout timeout) {
  {
    const std::lock_guard lock(mutex_);
    if (catalog_ && catalog_->source.version >= client_.get_catalog_version()) {
      return catalog_;
    }
  }
  return fetch_catalog(timeout);
}

CatalogPointer CatalogCache::fetch_catalog(Timeout timeout) {
  Future<Result<CatalogSnapshot>> future;
  client_.fetch_catalog(future.get_callback());
  if (timeout && !future.is_ready(*timeout)) {
    throw SqlError(Error{Reason::kDeadlineMissed,
                         "the home site did not send its catalog before the deadline"});
  }
  CatalogSnapshot snapshot = get_or_throw(future.wait_for_result());
  const std::lock_guard lock(mutex_);
  if (!catalog_ || catalog_->source.version < snapshot.version) {
    catalog_ = get_or_throw(sql::compile_catalog(client::to_catalog_source(std::move(snapshot))));
  }
  return catalog_;
}

std::shared_ptr<const program::Table> CatalogCache::get_table(std::string_view name,
                                                              Timeout timeout) {
  CatalogPointer catalog = get_catalog(timeout);
  if (catalog->find_table(name) == nullptr) {
    catalog = fetch_catalog(timeout);
  }
  const program::Table* table = catalog->find_table(name);
  if (table == nullptr) {
    throw SqlError(sqlstate::kUndefinedTable, fmt::format("table \"{}\" does not exist", name));
  }
  return {catalog, table};
}

}  // namespace firmdb::session
