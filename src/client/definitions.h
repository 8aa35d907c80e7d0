// Applies DDL, and converts between the public and the internal form of the catalog.
#pragma once

#include "client/table_cache.h"

namespace firmdb::client {

/// The longest script that fits in a request.
inline constexpr std::size_t kMaxScriptBytes = protocol::kMaxRequestBytes - 64;
/// A longer sequence of definitions is applied in scripts of about this size.
inline constexpr std::size_t kScriptPartBytes = std::size_t{256} << 10U;

/// Sends `request` to its writer and follows redirects, then waits until each shard has the new
/// version or is unreachable.
void submit_definitions(Context& context, RequestTable& requests, TableCache& tables,
                        protocol::Define request, Duration timeout,
                        Callback<Result<DefinitionResult>> callback);

CatalogSnapshot to_catalog_snapshot(program::CatalogSource source);
program::CatalogSource to_catalog_source(CatalogSnapshot snapshot);

}  // namespace firmdb::client
