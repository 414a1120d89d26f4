// Follows the file argv[1] with std::ifstream::readsome(). Prints what it has read for each line of
// stdin.
#include <chrono>
#include <fstream>
#include <iostream>
#include <string>
#include <thread>

int main(int, char** arguments) {
  std::ifstream log(arguments[1], std::ios::binary);
  for (std::string request; std::getline(std::cin, request);) {
    std::string text;
    for (int poll_count = 0; poll_count < 30 && text.empty(); ++poll_count) {
      char buffer[256];
      text.assign(buffer, log.readsome(buffer, sizeof(buffer)));
      if (text.empty()) std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    std::cout << text << '\n' << std::flush;
  }
}
