// A newcomer's request, as a gateway learns of it.
#pragma once

#include "common/base/ids.h"
#include "common/crypto/crypto.h"

namespace meshtime {

struct JoinRequest {
  PublicKey key{};  ///< Nothing proves that anybody holds it.
  DeviceId heard_by = 0;
  DeviceId gateway = 0;  ///< On whose word that is.
};

}  // namespace meshtime
