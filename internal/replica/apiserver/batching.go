package apiserver

import (
	"net"
	"net/http"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
)

// batchingListener accepts connections for which startBatching has an effect.
type batchingListener struct{ net.Listener }

func (l batchingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return apilink.NewBatchingConn(conn), nil
}

// startBatching follows the admission of a request, so an unknown peer holds no batch. A tunnel's link batches itself.
func startBatching(request *http.Request) {
	entry := request.Context().Value(connectionKey{}).(*connectionEntry)
	if conn, isDirect := entry.connection.NetConn().(*apilink.BatchingConn); isDirect && request.ProtoMajor == 2 {
		conn.StartBatching()
	}
}
