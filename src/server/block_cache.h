// A last-in, first-out cache of small freed blocks in front of the allocator. mimalloc hands out
// blocks that were freed milliseconds ago and have left the CPU's cache: journal/memory-latency.md.
#pragma once

namespace firmdb::server {

/// Enables the cache on the calling thread, whose cached blocks are never freed. Under a sanitizer
/// it does nothing.
void enable_block_cache();

}  // namespace firmdb::server
