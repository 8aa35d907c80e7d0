// Reads one version of the catalog from the home site.
#pragma once

#include "client/table_cache.h"

namespace firmdb::client {

/// The definitions are in id order. Also updates `tables`.
void fetch_definitions(Context& context, RequestTable& requests, TableCache& tables,
                       bool includes_rules, Callback<Result<CatalogSnapshot>> callback);

}  // namespace firmdb::client
