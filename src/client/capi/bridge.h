// What the C functions share: the handle, the packing of answers, and the turning of exceptions into results.
#pragma once

#include <meshtime/meshtime.h>

#include <cstring>

#include "client/cpp/client.h"

struct meshtime_client {
  meshtime::client::Client client;
};

namespace meshtime::capi {

static_assert(sizeof(Answer) <= sizeof(meshtime_answer) && std::is_trivially_copyable_v<Answer>);

inline meshtime_answer pack(const Answer& answer) {
  meshtime_answer packed;
  std::memcpy(&packed, &answer, sizeof answer);
  std::memset(reinterpret_cast<char*>(&packed) + sizeof answer, 0, sizeof packed - sizeof answer);
  return packed;
}

inline Answer unpack(const meshtime_answer* packed) {
  Answer answer;
  std::memcpy(static_cast<void*>(&answer), packed, sizeof answer);
  return answer;
}

inline client::Dial dial_of(const meshtime_name* group) {
  return group != nullptr ? client::Dial{Name{group->high, group->low}} : client::Dial{};
}

/// Sets this thread's error text, and returns `result`.
meshtime_result fail(meshtime_result result, const char* message) noexcept;
/// The same for the exception that is being handled.
meshtime_result fail_by_exception() noexcept;

/// Throws BadInput for NULL, so that the result of `meshtime_open` may be checked late.
client::Client& client_of(meshtime_client* handle);
/// Throws BadInput if it is negative. Cut to a century, so that INT64_MAX means for ever and sums stay in
/// range.
Nanos checked_timeout(std::int64_t timeout_ns);

}  // namespace meshtime::capi
