#include "client/site_scan.h"

#include <fmt/format.h>

namespace firmdb::client {
namespace {

/// Where the scan of one shard continues.
struct ShardKey {
  ShardIndex index = 0;
  program::Key start_key;
};

Result<ScanPage> to_scan_page(protocol::ScanReply& reply) {
  if (reply.error) {
    return std::move(*reply.error);
  }
  ScanPage page{.timestamp = reply.timestamp,
                .next_key = std::move(reply.next_key),
                .table_id = reply.table_id,
                .site_count = reply.site_count};
  page.rows.reserve(reply.rows.size());
  for (const program::EncodedRow& encoded : reply.rows) {
    std::optional<Row> row = decode_bytes<Row>(encoded);
    if (!row) {
      return Error{Reason::kDataError, "the scan reply has a malformed row"};
    }
    page.rows.push_back(std::move(*row));
  }
  return page;
}

void scan_shard(Context& context, RequestTable& requests, const ScanRequest& request,
                const ShardKey& key, Callback<Result<ScanPage>> callback) {
  requests.submit_request<protocol::ScanReply>(
      {.shard = make_shard_id(request.site, key.index)},
      protocol::Scan{.table = request.table,
                     .timestamp = request.timestamp,
                     .start_key = key.start_key,
                     .table_id = request.table_id,
                     .min_timestamp = context.get_min_timestamp()},
      adapt_callback(std::move(callback), to_scan_page));
}

/// Returns no keys if `start_key` is not the `next_key` of a site with `shard_count` shards.
std::vector<ShardKey> decode_keys(const std::string& start_key, ShardIndex shard_count) {
  std::vector<ShardKey> keys;
  if (start_key.empty()) {
    for (ShardIndex index = 0; index < shard_count; ++index) {
      keys.push_back({index});
    }
    return keys;
  }
  keys = decode_bytes<std::vector<ShardKey>>(start_key).value_or(keys);
  const auto is_invalid = [&](const ShardKey& key) { return key.index >= shard_count; };
  if (keys.size() > shard_count || std::ranges::any_of(keys, is_invalid)) {
    keys.clear();
  }
  return keys;
}

/// `pages` are those of `keys`. The result has the greatest timestamp and table id among them.
Result<ScanPage> merge_pages(const std::vector<ShardKey>& keys,
                             std::vector<Result<ScanPage>>& pages) {
  ScanPage merged;
  std::vector<ShardKey> next_keys;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    auto* const page = std::get_if<ScanPage>(&pages[index]);
    if (page == nullptr) {
      return std::move(pages[index]);
    }
    merged.timestamp = std::max(merged.timestamp, page->timestamp);
    merged.table_id = std::max(merged.table_id, page->table_id);
    merged.site_count = std::max(merged.site_count, page->site_count);
    std::ranges::move(page->rows, std::back_inserter(merged.rows));
    if (!page->next_key.empty()) {
      next_keys.push_back({keys[index].index, std::move(page->next_key)});
    }
  }
  merged.next_key = next_keys.empty() ? Bytes() : encode_bytes(next_keys);
  return merged;
}

}  // namespace

std::string make_start_key(std::span<const ShardIndex> indexes) {
  std::vector<ShardKey> keys;
  for (const ShardIndex index : indexes) {
    keys.push_back({index});
  }
  return encode_bytes(keys);
}

void scan_site(Context& context, RequestTable& requests, ScanRequest request,
               Callback<Result<ScanPage>> callback) {
  const ShardIndex shard_count = context.get_shard_count(request.site);
  if (shard_count == 1) {
    scan_shard(context, requests, request, {0, request.start_key}, std::move(callback));
    return;
  }
  const std::vector<ShardKey> keys = decode_keys(request.start_key, shard_count);
  if (keys.empty()) {
    context.defer_callback(
        std::move(callback),
        Error{Reason::kInvalidRequest,
              fmt::format("start_key is not the next_key of a page of site {}", request.site)});
    return;
  }
  const ResultCollector<Result<ScanPage>> pages(
      keys.size(), [&context, &requests, request, keys, callback = std::move(callback)](
                       std::vector<Result<ScanPage>>&& results) mutable {
        Result<ScanPage> result = merge_pages(keys, results);
        const auto* const page = std::get_if<ScanPage>(&result);
        if (page == nullptr || request.timestamp != Timestamp{}) {
          invoke_if_set(callback, std::move(result));
          return;
        }
        // Each shard has chosen its own timestamp. The latest follows the commits of all.
        request.timestamp = page->timestamp;
        request.table_id = page->table_id;
        scan_site(context, requests, std::move(request), std::move(callback));
      });
  for (std::size_t index = 0; index < keys.size(); ++index) {
    scan_shard(context, requests, request, keys[index], pages.get_callback(index));
  }
}

}  // namespace firmdb::client
