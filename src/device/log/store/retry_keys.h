// The rows that find a stamp by the name of its event. Version 0.4 filed them under the bare retry key.
#pragma once

#include "device/log/requests.h"
#include "device/record/layout.h"

namespace meshtime {

inline Bytes retry_row_key(const EventName& event) {
  Writer out;
  out.raw(table_key(Table::retries));
  out.raw(event);
  return out.take();
}

inline Bytes encode_retry(const StampId& id) {
  Writer out;
  write_log_id(out, id.log);
  out.varint(id.seq);
  out.varint(id.index);
  return out.take();
}

inline StampId read_retry(Reader& in) {
  return {read_log_id(in), in.varint(kMaxSeq), in.varint(kMaxStamps - 1)};
}

inline std::optional<StampId> decode_retry(ByteView value) {
  Reader in(value);
  const StampId id = read_retry(in);
  return in.done() ? std::optional(id) : std::nullopt;
}

inline std::vector<Row> retry_rows(const Entry& entry) {
  std::vector<Row> rows;
  for (const auto& [event, id] : keyed_stamps(entry))
    rows.push_back({retry_row_key(event), encode_retry(id)});
  return rows;
}

}  // namespace meshtime
