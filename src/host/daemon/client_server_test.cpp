#include "host/daemon/client_server.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <thread>

#include "host/os/folder.h"
#include "host/os/test_folder.h"

namespace meshtime {
namespace {

TEST(ClientServer, AFloodOfSlowRequestsHoldsUpNeitherTheLoopNorAnotherClient) {
  const TestFolder folder;
  EventLoop loop([] {}, [] {});
  int slow = 0;
  bool quick = false;
  const auto handle = [&](std::uint64_t /*client*/, const ipc::Request& request, Counter /*arrived*/) {
    quick = quick || std::holds_alternative<ipc::Now>(request.body);
    ++slow;
    std::this_thread::sleep_for(std::chrono::milliseconds(3));
  };
  ClientServer server(
      loop, folder.path, [](HostTime) { return Counter{}; }, handle);
  const auto send = [&](const ipc::RequestBody& body, int times) {
    ipc::Channel channel(connect_local(folder.path / ipc::kSocketFile, SOCK_STREAM));
    while (times-- > 0) channel.queue(encode(ipc::Request{1, body}));
    channel.flush();
    return channel;
  };
  const ipc::Channel flooder = send(ipc::AskReport{}, 1000);
  const auto run_until = [&](const std::function<bool()>& done) {
    for (server.flush(); !done(); server.flush()) loop.run_one();
  };
  run_until([&] { return slow > 0; });
  EXPECT_LE(slow, 2);
  const ipc::Channel bystander = send(ipc::Now{}, 1);
  run_until([&] { return quick; });
  EXPECT_LT(slow, 50);
}

TEST(ClientServer, MakesItsSocketAgainOnlyInTheFolderThatItBeganIn) {
  const TestFolder parent;
  const std::filesystem::path folder = parent.path / "device";
  create_directory(folder);
  EventLoop loop([] {}, [] {});
  ClientServer server(
      loop, folder, [](HostTime) { return Counter{}; }, [](auto&&...) {});
  remove(folder / ipc::kSocketFile);
  server.keep_listening();
  EXPECT_TRUE(exists(folder / ipc::kSocketFile));
  rename(folder, parent.path / "unmounted");
  create_directory(folder);
  server.keep_listening();
  EXPECT_FALSE(exists(folder / ipc::kSocketFile));
}

}  // namespace
}  // namespace meshtime
