"""A file system for the nodes that can lose its unsynced writes."""

import pathlib
import subprocess
import time

IMAGE_SIZE = 16 << 30  # The file is sparse.


class Disk:
    """An ext4 image on a loop device. It needs root, and the mount namespace of enter_network_namespace."""

    def __init__(self, directory: pathlib.Path) -> None:
        self.mount_point = directory / "disk"
        self.images = [directory / "disk-0.img"]
        self.mount_point.mkdir()
        with self.images[0].open("wb") as image:
            image.truncate(IMAGE_SIZE)
        subprocess.run(["mkfs.ext4", "-q", "-T", "largefile", "-N", "200000", self.images[0]], check=True)
        self.mount_latest_image()

    def mount_latest_image(self) -> None:
        """It hides the earlier ones, so no path is ever absent. Only a sync commits the journal."""
        subprocess.run(["mount", "-o", "loop,commit=3600,noinit_itable", self.images[-1], self.mount_point], check=True)

    def move_directory(self, directory: pathlib.Path) -> None:
        """Replace directory with a link to its copy on this disk."""
        subprocess.run(["mv", directory, self.mount_point], check=True)
        directory.symlink_to(self.mount_point / directory.name)

    def sync_files(self) -> None:
        subprocess.run(["sync", "--file-system", self.mount_point], check=True)

    def copy_image(self) -> None:
        """Copy the blocks that have left the page cache. Every writer must be stopped, and no sync may be running."""
        self.images.append(self.mount_point.with_name(f"disk-{time.monotonic_ns()}.img"))
        subprocess.run(["cp", "--sparse=always", *self.images[-2:]], check=True)

    def unmount_images(self) -> None:
        for _ in self.images:
            subprocess.run(["umount", "--lazy", self.mount_point], check=False)
