// What every reader says of a stamp that `may_be_a_retry`.
#pragma once

namespace meshtime::inquiry {

inline constexpr const char* kMayBeARetry =
    "it may be a retry: its issuer could not rule out an earlier try, so its event came no later than this";

}  // namespace meshtime::inquiry
