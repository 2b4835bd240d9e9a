// The rows that say which stamp a retry key was given.
#pragma once

#include "device/log/requests.h"
#include "device/record/layout.h"

namespace meshtime {

inline Bytes retry_row_key(const RetryKey& key) {
  Writer out;
  out.raw(table_key(Table::retries));
  out.raw(key);
  return out.take();
}

inline Bytes encode_retry(const StampId& id) {
  Writer out;
  write_log_id(out, id.log);
  out.varint(id.seq);
  out.varint(id.index);
  return out.take();
}

inline std::optional<StampId> decode_retry(ByteView value) {
  Reader in(value);
  const StampId id{read_log_id(in), in.varint(kMaxSeq), in.varint(kMaxStamps - 1)};
  return in.done() ? std::optional(id) : std::nullopt;
}

}  // namespace meshtime
