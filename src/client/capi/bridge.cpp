#include "client/capi/bridge.h"

#include <array>
#include <cstdio>

#include "common/base/error.h"

namespace meshtime::capi {
namespace {

thread_local std::array<char, 512> last_error{};

}  // namespace

meshtime_result fail(meshtime_result result, const char* message) noexcept {
  (void)std::snprintf(last_error.data(), last_error.size(), "%s", message);
  return result;
}

meshtime_result fail_by_exception() noexcept {
  try {
    throw;
  } catch (const BadInput& error) {
    return fail(MESHTIME_BAD_INPUT, error.what());
  } catch (const ipc::Unreachable& error) {
    return fail(MESHTIME_UNREACHABLE, error.what());
  } catch (const std::exception& error) {
    return fail(MESHTIME_REFUSED, error.what());
  }
}

client::Client& client_of(meshtime_client* handle) {
  if (handle == nullptr) throw BadInput("the client is NULL");
  return handle->client;
}

Nanos checked_timeout(std::int64_t timeout_ns) {
  if (timeout_ns < 0) throw BadInput("the timeout is negative");
  return std::min(timeout_ns, kSecond * 86'400 * 36'500);
}

}  // namespace meshtime::capi

const char* meshtime_error() { return meshtime::capi::last_error.data(); }

meshtime_client* meshtime_open(const char* folder) try {
  using meshtime::client::Client;
  return new meshtime_client{Client(folder != nullptr ? folder : meshtime::client::default_folder())};
} catch (const std::exception&) {
  meshtime::capi::fail_by_exception();
  return nullptr;
}

void meshtime_close(meshtime_client* client) { delete client; }
