// Reads a page of a table from all shards of a site.
#pragma once

#include <span>

#include "client/request_table.h"

namespace firmdb::client {

/// `request.site` must exist. With several shards, a page has the next page of each unfinished one,
/// and its `next_key` holds all of theirs.
void scan_site(Context& context, RequestTable& requests, ScanRequest request,
               Callback<Result<ScanPage>> callback);

/// The ScanRequest::start_key with which a site of several shards scans only those of `indexes`.
std::string make_start_key(std::span<const ShardIndex> indexes);

}  // namespace firmdb::client
