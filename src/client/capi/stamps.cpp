// The C functions that make and fetch stamps.
#include <memory>
#include <span>

#include "client/capi/bridge.h"
#include "common/base/error.h"
#include "device/record/label.h"
#include "device/record/record.h"
#include "device/record/tries.h"

using meshtime::capi::checked_timeout;
using meshtime::capi::client_of;
using meshtime::capi::fail_by_exception;
using meshtime::client::Fate;
using meshtime::client::Outcome;

namespace {

static_assert(MESHTIME_MAX_BATCH == meshtime::client::kMaxEvents);
static_assert(MESHTIME_MAX_DATA == meshtime::kMaxDataBytes);

meshtime::ipc::Event to_event(const meshtime_event& given, const meshtime_details& details) {
  meshtime::ipc::Event event{.digest = std::to_array(given.digest), .urgent = details.urgent};
  if (details.label != nullptr) event.label = details.label;
  if (details.data_size > MESHTIME_MAX_DATA) throw meshtime::BadInput(std::string(meshtime::kTooMuchData));
  if (const auto* data = static_cast<const std::uint8_t*>(details.data)) {
    event.digest = meshtime::sha256(event.data.emplace(data, data + details.data_size));
    if (const auto named = std::to_array(given.digest); named != event.digest && named != meshtime::Digest{})
      throw meshtime::BadInput("an event's digest is not that of its data");
  } else if (details.data_size > 0) {
    throw meshtime::BadInput("an event's data is NULL, but its size is not 0");
  }
  if (given.at != nullptr) event.at = {{given.at->counter_ns}, given.at->boot};
  if (given.retry_key != nullptr)
    event.retry_key = meshtime::client::retry_key(given.retry_key, event.digest);
  return event;
}

meshtime_result result_of(Fate fate) {
  if (fate == Fate::issued) return MESHTIME_OK;
  if (fate == Fate::refused) return MESHTIME_REFUSED;
  if (fate == Fate::archived) return MESHTIME_ARCHIVED;
  return fate == Fate::unsent ? MESHTIME_UNREACHABLE : MESHTIME_IN_DOUBT;
}

meshtime_stamp without_memory(meshtime_result result) {
  return {.result = result, .error = meshtime::client::kOutOfMemory, .id = ""};
}

struct Owner : meshtime::ipc::Stamped {
  bool may_be_retry = false;
};

/// `last` is the entry that was last read, which the stamps of a batch share.
bool may_be_retry(const meshtime::ipc::Stamped& stamped, std::optional<meshtime::Entry>& last) noexcept try {
  const meshtime::StampId id = meshtime::parse_stamp_id(stamped.id).value();
  if (!last || last->log != id.log || last->seq != id.seq)
    last = meshtime::decode_record(stamped.record).entry;
  return may_be_a_retry(*last, id.index);
} catch (const std::exception&) {
  return true;  // It cannot be ruled out.
}

meshtime_stamp to_stamp(meshtime_result result, meshtime::ipc::Stamped stamped, bool may_be_retry = false) {
  auto* owner = new (std::nothrow) Owner{std::move(stamped), may_be_retry};
  if (owner == nullptr) return without_memory(result == MESHTIME_OK ? MESHTIME_IN_DOUBT : result);
  return {.result = result,
          .error = owner->error.c_str(),
          .id = owner->id.c_str(),
          .answer = meshtime::capi::pack(owner->answer),
          .copies = owner->copies,
          .record = owner->record.data(),
          .record_size = owner->record.size(),
          .owner = owner};
}

/// Fills every stamp from the outcomes that `call` gives, or from its exception.
template <class Call>
meshtime_result fill(std::span<meshtime_stamp> stamps, const Call& call) noexcept {
  try {
    std::vector<Outcome> outcomes = call();
    std::optional<meshtime::Entry> last;
    for (std::size_t i = 0; i < stamps.size(); ++i) {
      auto& [fate, stamp] = outcomes[i];
      const bool is_marked = fate == Fate::issued && may_be_retry(stamp, last);
      stamps[i] = to_stamp(result_of(fate), std::move(stamp), is_marked);
    }
  } catch (const std::exception&) {
    // Nothing was sent.
    const meshtime_result result = fail_by_exception();
    for (meshtime_stamp& stamp : stamps) {
      try {
        stamp = to_stamp(result, {.error = meshtime_error()});
      } catch (const std::bad_alloc&) {
        stamp = without_memory(result);
      }
    }
  }
  for (const meshtime_stamp& stamp : stamps) {
    if (stamp.result != MESHTIME_OK) return meshtime::capi::fail(stamp.result, stamp.error);
  }
  return MESHTIME_OK;
}

}  // namespace

void meshtime_sha256(const void* bytes, size_t size, uint8_t* digest) {
  const meshtime::Digest found = meshtime::sha256({static_cast<const std::uint8_t*>(bytes), size});
  std::copy(found.begin(), found.end(), digest);
}

meshtime_result meshtime_capture(meshtime_client* client, meshtime_moment* out) try {
  *out = {};
  const meshtime::ipc::Captured captured = client_of(client).capture();
  *out = {captured.counter.ns, captured.boot};
  return MESHTIME_OK;
} catch (const std::exception&) {
  return fail_by_exception();
}

meshtime_result meshtime_keep_trails(meshtime_client* client, meshtime_moment at) try {
  client_of(client).keep_trails({{at.counter_ns}, at.boot});
  return MESHTIME_OK;
} catch (const std::exception&) {
  return fail_by_exception();
}

meshtime_result meshtime_stamp_events(meshtime_client* client, const meshtime_event* events, size_t count,
                                      int64_t timeout_ns, meshtime_stamp* stamps) {
  return meshtime_stamp_labelled(client, events, nullptr, count, timeout_ns, stamps);
}

meshtime_result meshtime_stamp_labelled(meshtime_client* client, const meshtime_event* events,
                                        const char* const* labels, size_t count, int64_t timeout_ns,
                                        meshtime_stamp* stamps) {
  return fill({stamps, count}, [&] {
    std::vector<meshtime::ipc::Event> batch(count);
    for (std::size_t i = 0; i < count; ++i)
      batch[i] = to_event(events[i], {.label = labels != nullptr ? labels[i] : nullptr});
    return client_of(client).stamp(std::move(batch), checked_timeout(timeout_ns));
  });
}

meshtime_result meshtime_stamp_detailed(meshtime_client* client, const meshtime_event* events,
                                        const meshtime_details* details, size_t count, int64_t timeout_ns,
                                        meshtime_stamp* stamps) {
  return fill({stamps, count}, [&] {
    std::vector<meshtime::ipc::Event> batch(count);
    for (std::size_t i = 0; i < count; ++i)
      batch[i] = to_event(events[i], details != nullptr ? details[i] : meshtime_details{});
    return client_of(client).stamp(std::move(batch), checked_timeout(timeout_ns));
  });
}

meshtime_result meshtime_wait_delivered(meshtime_client* client, const char* id, int64_t timeout_ns) try {
  if (client_of(client).wait_delivered(id, checked_timeout(timeout_ns))) return MESHTIME_OK;
  return meshtime::capi::fail(MESHTIME_TIMED_OUT, "no gateway has the stamp yet");
} catch (const std::exception&) {
  return fail_by_exception();
}

const uint8_t* meshtime_data(const meshtime_stamp* stamp, size_t* size) {
  static constexpr uint8_t kEmpty = 0;
  const auto* owner = static_cast<const Owner*>(stamp->owner);
  *size = 0;
  if (owner == nullptr || !owner->data) return nullptr;
  *size = owner->data->size();
  return *size > 0 ? owner->data->data() : &kEmpty;
}

bool meshtime_is_urgent(const meshtime_stamp* stamp) {
  const auto* owner = static_cast<const Owner*>(stamp->owner);
  return owner != nullptr && owner->urgent;
}

bool meshtime_may_be_retry(const meshtime_stamp* stamp) {
  return stamp->owner != nullptr && static_cast<const Owner*>(stamp->owner)->may_be_retry;
}

meshtime_result meshtime_get(meshtime_client* client, const char* id, int64_t timeout_ns,
                             meshtime_stamp* stamp) {
  return fill({stamp, 1},
              [&] { return std::vector{client_of(client).get(id, checked_timeout(timeout_ns))}; });
}

const uint8_t* meshtime_receipts(const meshtime_stamp* stamp, size_t* size) {
  const auto* owner = static_cast<const Owner*>(stamp->owner);
  *size = owner != nullptr ? owner->receipts.size() : 0;
  return owner != nullptr ? owner->receipts.data() : nullptr;
}

void meshtime_release(meshtime_stamp* stamps, size_t count) {
  for (meshtime_stamp& stamp : std::span(stamps, count)) {
    delete static_cast<Owner*>(stamp.owner);
    stamp = {.result = MESHTIME_BAD_INPUT, .error = "the stamp was released", .id = ""};
  }
}
