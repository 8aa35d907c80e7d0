// Reads a page of a table from all shards of a site.
#pragma once

#include "client/request_table.h"

namespace firmdb::client {

/// `request.site` must exist. With several shards, a page has the next page of each unfinished one,
/// and its `next_key` holds all of theirs.
void scan_site(Context& context, RequestTable& requests, ScanRequest request,
               Callback<Result<ScanPage>> callback);

}  // namespace firmdb::client
